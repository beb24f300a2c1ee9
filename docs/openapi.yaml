openapi: 3.1.0
info:
  title: Rampart HTTP API
  version: "0.5.0"
  description: >
    api.md explains the behaviour and limits, and formats.md defines the signed bytes and the binary
    media types. Every reply, except to invalid HTTP/2, has the headers Rampart-Position, Rampart-Day
    and Rampart-State.
servers:
  - url: http://127.0.0.1:7101
security: []
paths:
  /v1/events:
    post:
      operationId: submitEvents
      summary: Submit one event in JSON, or many in binary
      parameters:
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 60000, default: 10000 } }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Event" } }
          application/vnd.rampart.events.v1: {}
      responses:
        "200":
          description: Saved. For a bulk submission, a stream of frames with each event's outcome
          headers: &label_headers
            Rampart-Position: { $ref: "#/components/headers/Position" }
            Rampart-Day: { $ref: "#/components/headers/Day" }
            Rampart-State: { $ref: "#/components/headers/State" }
          content:
            application/json: { schema: { $ref: "#/components/schemas/ReceiptReply" } }
            application/vnd.rampart.outcomes.v1: {}
        "202": { $ref: "#/components/responses/Pending" }
        "400": { $ref: "#/components/responses/Error" }
        "408": { $ref: "#/components/responses/Error" }
        "410": { $ref: "#/components/responses/Error" }
        "413": { $ref: "#/components/responses/Error" }
        "429":
          $ref: "#/components/responses/Error"
          description: A queue, the share of writes or an account quota is full
        "431": { $ref: "#/components/responses/Error" }
        "503": { $ref: "#/components/responses/Error" }
  /v1/events/{id}:
    get:
      operationId: getEvent
      summary: Look up an entry by ID
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
      responses:
        "200":
          description: Saved
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ReceiptReply" } }
        "202": { $ref: "#/components/responses/Pending" }
        "451":
          description: Saved, but this server withholds the body. The reply also has code, message and id
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ReceiptReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/entries:
    get:
      operationId: getEntries
      summary: Read a page of the log
      parameters:
        - &from
          name: from
          in: query
          description: The first position to examine. The default is 1, or latest with order=desc, which also admits 0
          schema: { oneOf: [{ $ref: "#/components/schemas/Count" }, { const: latest }] }
        - &account { name: account, in: query, schema: { $ref: "#/components/schemas/Hex32" } }
        - &kind { name: kind, in: query, schema: { enum: [registration, vote, post, moderation, control, day_end] } }
        - &verdict { name: verdict, in: query, description: The verdict of an Entry, schema: { type: string } }
        - &day { name: day, in: query, schema: { $ref: "#/components/schemas/Count" } }
        - &body_prefix { name: body_prefix, in: query, schema: { type: string, pattern: "^([0-9a-fA-F]{2}){0,256}$" } }
        - { name: to, in: query, description: The last position to examine, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
        - { name: order, in: query, schema: { enum: [asc, desc], default: asc } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 100 } }
        - { name: max_bytes, in: query, description: The page ends with the entry that reaches this size in binary, schema: { type: integer, minimum: 1 } }
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 60000, default: 0 } }
      responses:
        "200":
          description: The page, in binary if Accept asks for it
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/EntriesReply" } }
            application/vnd.rampart.entries.v1: {}
            application/vnd.rampart.matches.v1: {}
            application/vnd.rampart.positions.v1: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/stream:
    get:
      operationId: streamEntries
      summary: Follow the log
      parameters:
        - *from
        - *account
        - *kind
        - *verdict
        - *day
        - *body_prefix
        - { name: Last-Event-ID, in: header, schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: Unnamed events hold an Entry, heartbeat a Label with next and is_caught_up, and failure an Error
          headers: *label_headers
          content:
            text/event-stream: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/checkpoint:
    get:
      operationId: getCheckpoint
      summary: Read the latest certificate
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/CheckpointReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/checkpoint/stream:
    get:
      operationId: streamCheckpoints
      summary: Follow the served certificates
      responses:
        "200":
          description: Unnamed events hold a CheckpointReply, and heartbeat a Label
          headers: *label_headers
          content:
            text/event-stream: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs/inclusion:
    get:
      operationId: getInclusionProof
      summary: Prove that a log holds an entry
      parameters:
        - { name: position, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
        - { name: log_size, in: query, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/InclusionReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs/consistency:
    get:
      operationId: getConsistencyProof
      summary: Prove that one log is a prefix of another
      parameters:
        - { name: old_size, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
        - { name: new_size, in: query, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ConsistencyReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/evidence:
    post:
      operationId: presentEvidence
      summary: Compare a certificate with the log, which halts a server that contradicts it
      requestBody:
        required: true
        description: At most 64 KiB, with exactly one commit certificate at any depth
        content:
          application/json:
            schema:
              anyOf:
                - { $ref: "#/components/schemas/Certificate" }
                - { $ref: "#/components/schemas/Receipt" }
                - { $ref: "#/components/schemas/ReceiptReply" }
                - { $ref: "#/components/schemas/CheckpointReply" }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/EvidenceReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sync:
    post:
      operationId: exchangeSyncMessage
      summary: Answer a mirror's poll or download message, as mirrors.md describes
      parameters:
        - { name: from, in: query, schema: { type: integer, minimum: 1, default: 1 } }
        - { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 60000, default: 0 } }
      requestBody:
        description: At most 4 KiB
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/vnd.rampart.sync.v1: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs/absence:
    get:
      operationId: getAbsenceStatement
      summary: Get this server's signed statement that its log has none of some events
      parameters:
        - name: ids
          in: query
          required: true
          explode: false
          schema: { type: array, minItems: 1, maxItems: 64, items: { $ref: "#/components/schemas/Hex32" } }
        - { name: from, in: query, description: The first covered position. With it the statement has epoch and from, schema: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/AbsenceStatement" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/stripes/{index}:
    get:
      operationId: getStripe
      summary: Read a complete stripe as one binary page
      parameters:
        - { name: index, in: path, required: true, schema: { $ref: "#/components/schemas/Count" } }
        - { name: offset, in: query, description: The number of entries to skip after a page that has ended early., schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/vnd.rampart.entries.v1: {}
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs/orders:
    get:
      operationId: getOrderProofs
      summary: Prove the approved and enacted orders that name some positions
      parameters:
        - { name: from, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
        - { name: to, in: query, description: The default is from, schema: { type: integer, minimum: 1, maximum: 9007199254740991 } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/OrderProofsReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs/handover:
    get:
      operationId: getHandoverProof
      summary: Prove that a transition follows a configuration
      parameters:
        - { name: after, in: query, schema: { type: integer, minimum: 0, maximum: 4294967295, default: 0 } }
      responses:
        "200":
          description: The header of the first later transition that changes members or keys
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/HandoverProofReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/erasures:
    get:
      operationId: getErasures
      summary: Read the erasure policy and the open orders
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ErasuresReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/days/{day}:
    get:
      operationId: getDay
      summary: Read the proof of a day that has ended
      parameters:
        - { name: day, in: path, required: true, schema: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/DayReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/accounts/{key}:
    get:
      operationId: getAccount
      summary: Read a registered account
      parameters:
        - { name: key, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/AccountReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: Read the genesis file
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/GenesisReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/configurations:
    get:
      operationId: getConfigurations
      summary: Read the chain of configurations
      parameters:
        - { name: after, in: query, schema: { type: integer, minimum: 0, maximum: 4294967295, default: 0 } }
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ConfigurationsReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/members:
    get:
      operationId: getMembers
      summary: Read the active configuration
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/MembersReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/proposals:
    get:
      operationId: getProposals
      summary: Read the proposals, the requests and the pending change
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/ProposalsReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Read the server's status
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/StatusReply" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/diagnostics:
    get:
      operationId: getDiagnostics
      summary: Read the server's view of its peers and the DAG
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/DiagnosticsReply" } }
        default: { $ref: "#/components/responses/Error" }
  /livez:
    get:
      operationId: getLiveness
      summary: Check that the server needs no restart
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/Label" } }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the server is current
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/json: { schema: { $ref: "#/components/schemas/Label" } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            application/openmetrics-text: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /:
    get:
      operationId: getDashboard
      summary: Open the dashboard
      responses:
        "200":
          description: The result
          headers: *label_headers
          content:
            text/html: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
components:
  headers:
    Position: { required: true, schema: { $ref: "#/components/schemas/Count" } }
    Day: { required: true, schema: { $ref: "#/components/schemas/Count" } }
    State: { required: true, schema: { $ref: "#/components/schemas/State" } }
  responses:
    Pending:
      description: The event may or may not be saved later
      headers: *label_headers
      content:
        application/json: { schema: { $ref: "#/components/schemas/PendingReply" } }
    Error:
      description: An error. Statuses 408, 429 and 503 have Retry-After. Status 431 has the code too_large
      headers:
        Rampart-Position: { $ref: "#/components/headers/Position" }
        Rampart-Day: { $ref: "#/components/headers/Day" }
        Rampart-State: { $ref: "#/components/headers/State" }
        Retry-After: { description: Seconds, schema: { type: integer } }
      content:
        application/json: { schema: { $ref: "#/components/schemas/Error" } }
  schemas:
    Count: { type: integer, minimum: 0, maximum: 9007199254740991 }
    Hex: { type: string, pattern: "^([0-9a-fA-F]{2})*$" }
    Hex8: { type: string, pattern: "^[0-9a-fA-F]{16}$" }
    Hex32: { type: string, pattern: "^[0-9a-fA-F]{64}$" }
    Hex48: { type: string, pattern: "^[0-9a-fA-F]{96}$" }
    Hex64: { type: string, pattern: "^[0-9a-fA-F]{128}$" }
    Hex96: { type: string, pattern: "^[0-9a-fA-F]{192}$" }
    State: { enum: [current, no_quorum, catching_up, halted] }
    Label:
      type: object
      required: [committed_position, day, state]
      properties:
        committed_position: { $ref: "#/components/schemas/Count" }
        day: { $ref: "#/components/schemas/Count" }
        state: { $ref: "#/components/schemas/State" }
    Error:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [code, message]
      properties:
        code: { $ref: "#/components/schemas/ErrorCode" }
        message: { type: string }
        id: { $ref: "#/components/schemas/Hex32" }
        first_indexed_position: { $ref: "#/components/schemas/Count" }
    ErrorCode:
      enum: [invalid_request, invalid_event, invalid_signature, expiry_too_far, too_large, expired,
        overloaded, unavailable, not_found, method_not_allowed, request_timeout, storage_error,
        history_pruned, body_withheld, unauthorized, account_refused]
    Event:
      type: object
      additionalProperties: false
      required: [version, account, kind, expiry_position, nonce, body, body_hash, signature]
      properties:
        version: { $ref: "#/components/schemas/Count" }
        account: { $ref: "#/components/schemas/Hex32" }
        kind: { enum: [registration, vote, post, moderation, control] }
        expiry_position: { $ref: "#/components/schemas/Count" }
        nonce: { $ref: "#/components/schemas/Hex8" }
        body:
          description: Null only in the stub of an entry
          oneOf: [{ $ref: "#/components/schemas/Hex" }, { type: "null" }]
        body_length: { $ref: "#/components/schemas/Count", description: Only a stub has it }
        body_hash: { $ref: "#/components/schemas/Hex32" }
        signature: { $ref: "#/components/schemas/Hex64" }
    Entry:
      type: object
      additionalProperties: false
      required: [position, day, kind, id]
      properties:
        position: { $ref: "#/components/schemas/Count" }
        day: { $ref: "#/components/schemas/Count" }
        kind: { enum: [registration, vote, post, moderation, control, day_end] }
        id: { $ref: "#/components/schemas/Hex32" }
        event: { $ref: "#/components/schemas/Event" }
        verdict: { enum: [accepted, unknown_account, account_too_young, already_registered, unauthorized,
          body_too_large, insufficient_work, approved, enacted] }
        day_end: { $ref: "#/components/schemas/DayEnd" }
    DayEnd:
      type: object
      additionalProperties: false
      required: [certificate, coin]
      properties:
        certificate: { $ref: "#/components/schemas/DayCertificate" }
        coin: { $ref: "#/components/schemas/Hex32" }
    DayCertificate:
      type: object
      additionalProperties: false
      required: [day, proof_digest, quorum]
      properties:
        day: { $ref: "#/components/schemas/Count" }
        proof_digest: { $ref: "#/components/schemas/Hex32" }
        quorum: { $ref: "#/components/schemas/Quorum" }
    DayProof:
      type: object
      additionalProperties: false
      required: [day, seed, segment_ends]
      properties:
        day: { $ref: "#/components/schemas/Count" }
        seed: { $ref: "#/components/schemas/Hex32" }
        segment_ends: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
    Quorum:
      type: object
      additionalProperties: false
      required: [signers, signature]
      properties:
        signers: { $ref: "#/components/schemas/Hex" }
        signature: { $ref: "#/components/schemas/Hex48" }
    Checkpoint:
      type: object
      additionalProperties: false
      required: [commit_index, gc_round, log_size, log_root, day, committee_digest, resume_digest]
      properties:
        commit_index:
          $ref: "#/components/schemas/Count"
          description: The epoch times 10^12, plus the number of commits in that epoch
        gc_round: { $ref: "#/components/schemas/Count" }
        log_size: { $ref: "#/components/schemas/Count" }
        log_root: { $ref: "#/components/schemas/Hex32" }
        day: { $ref: "#/components/schemas/Count" }
        committee_digest: { $ref: "#/components/schemas/Hex32" }
        resume_digest: { $ref: "#/components/schemas/Hex32" }
    Certificate:
      type: object
      additionalProperties: false
      required: [checkpoint, quorum]
      properties:
        checkpoint: { $ref: "#/components/schemas/Checkpoint" }
        quorum: { $ref: "#/components/schemas/Quorum" }
    Receipt:
      type: object
      additionalProperties: false
      required: [entry, proof, certificate]
      properties:
        entry: { $ref: "#/components/schemas/Entry" }
        proof: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        certificate: { $ref: "#/components/schemas/Certificate" }
        order: { $ref: "#/components/schemas/OrderProof" }
    OrderProof:
      type: object
      description: An entry with the verdict approved or enacted, under the certificate beside it
      additionalProperties: false
      required: [entry, proof]
      properties:
        entry: { $ref: "#/components/schemas/Entry" }
        proof: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
    OrderProofsReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [orders, next]
      properties:
        orders: { type: array, maxItems: 8, items: { $ref: "#/components/schemas/OrderProof" } }
        certificate: { $ref: "#/components/schemas/Certificate" }
        next: { $ref: "#/components/schemas/Count" }
    ErasuresReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [policy, is_enactment_suspended, day_target_count, unapproved_orders, approved_orders, enacted_target_count, unremoved_target_count]
      properties:
        policy:
          type: [object, "null"]
          required: [keys, threshold, grace_days, daily_target_limit]
          properties:
            keys: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
            threshold: { $ref: "#/components/schemas/Count" }
            grace_days: { $ref: "#/components/schemas/Count" }
            daily_target_limit: { $ref: "#/components/schemas/Count" }
        is_enactment_suspended: { type: boolean }
        day_target_count: { $ref: "#/components/schemas/Count" }
        unapproved_orders:
          type: array
          items:
            type: object
            required: [position, target_count, keys]
            properties:
              position: { $ref: "#/components/schemas/Count" }
              target_count: { $ref: "#/components/schemas/Count" }
              keys: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        approved_orders:
          type: array
          items:
            type: object
            required: [position, target_count, enactment_day]
            properties:
              position: { $ref: "#/components/schemas/Count" }
              target_count: { $ref: "#/components/schemas/Count" }
              enactment_day: { $ref: "#/components/schemas/Count" }
        enacted_target_count: { $ref: "#/components/schemas/Count" }
        unremoved_target_count: { $ref: "#/components/schemas/Count" }
    ReceiptReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [receipt]
      properties:
        receipt: { $ref: "#/components/schemas/Receipt" }
    PendingReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [id]
      properties:
        id: { $ref: "#/components/schemas/Hex32" }
        first_indexed_position: { $ref: "#/components/schemas/Count" }
    EntriesReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [entries, next]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        next: { $ref: "#/components/schemas/Count" }
    CheckpointReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [certificate]
      properties:
        certificate: { $ref: "#/components/schemas/Certificate" }
    InclusionReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [position, log_size, proof, entry]
      properties:
        position: { $ref: "#/components/schemas/Count" }
        log_size: { $ref: "#/components/schemas/Count" }
        proof: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        entry: { $ref: "#/components/schemas/Entry" }
        certificate: { $ref: "#/components/schemas/Certificate" }
        order: { $ref: "#/components/schemas/OrderProof" }
    ConsistencyReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [old_size, new_size, proof]
      properties:
        old_size: { $ref: "#/components/schemas/Count" }
        new_size: { $ref: "#/components/schemas/Count" }
        proof: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
    EvidenceReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [outcome]
      properties:
        outcome: { enum: [consistent, outdated, pending, conflicting] }
    AbsenceStatement:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [server_index, log_size, signature]
      properties:
        epoch: { $ref: "#/components/schemas/Count" }
        from: { $ref: "#/components/schemas/Count" }
        server_index: { $ref: "#/components/schemas/Count" }
        log_size: { $ref: "#/components/schemas/Count" }
        signature: { $ref: "#/components/schemas/Hex64" }
    DayReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [proof, certificate, entry]
      properties:
        proof: { $ref: "#/components/schemas/DayProof" }
        certificate: { $ref: "#/components/schemas/DayCertificate" }
        entry: { $ref: "#/components/schemas/Entry" }
    AccountReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [account]
      properties:
        account: { $ref: "#/components/schemas/Account" }
    GenesisReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [version, parameters, servers, coin_public_key, accounts]
      properties:
        version: { $ref: "#/components/schemas/Count" }
        parameters: { $ref: "#/components/schemas/Parameters" }
        servers: { type: array, items: { $ref: "#/components/schemas/Member" } }
        coin_public_key: { $ref: "#/components/schemas/Hex96" }
        accounts: { oneOf: [{ $ref: "#/components/schemas/ImportedAccounts" }, { type: "null" }] }
    ConfigurationsReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [configuration_number, configurations]
      properties:
        configuration_number: { $ref: "#/components/schemas/Count" }
        configurations: { type: array, items: { $ref: "#/components/schemas/Transition" } }
    HandoverProofReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [next_digest, digests, certificate]
      properties:
        next_digest: { $ref: "#/components/schemas/Hex32" }
        digests: { $ref: "#/components/schemas/ControlDigests" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    Transition:
      type: object
      required: [change, digests, certificate]
      properties:
        change: { $ref: "#/components/schemas/ConfigurationChange" }
        digests: { $ref: "#/components/schemas/ControlDigests" }
        certificate: { $ref: "#/components/schemas/Certificate" }
    ControlDigests:
      type: object
      required: [control_state, sealed_segment]
      properties:
        control_state: { $ref: "#/components/schemas/Hex32" }
        sealed_segment: { $ref: "#/components/schemas/Hex32" }
    ConfigurationChange:
      type: object
      required: [number, protocol_version, parameters, removed_members, members, dealings_digest]
      properties:
        number: { $ref: "#/components/schemas/Count" }
        protocol_version: { $ref: "#/components/schemas/Count" }
        parameters: { type: object }
        removed_members: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        members: { type: array, items: { $ref: "#/components/schemas/ConfigurationMember" } }
        dealings_digest: { oneOf: [{ $ref: "#/components/schemas/Hex32" }, { type: "null" }] }
    ConfigurationMember:
      type: object
      required: [id, name, operator_key, identity_key, certificate_key, proof_of_possession]
      properties:
        id: { $ref: "#/components/schemas/Hex32" }
        name: { type: string }
        operator_key: { $ref: "#/components/schemas/Hex32" }
        identity_key: { $ref: "#/components/schemas/Hex32" }
        certificate_key: { $ref: "#/components/schemas/Hex96" }
        proof_of_possession: { $ref: "#/components/schemas/Hex48" }
    MembersReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [configuration_number, protocol_version, is_dormant, parameters, members]
      properties:
        configuration_number: { $ref: "#/components/schemas/Count" }
        protocol_version: { $ref: "#/components/schemas/Count" }
        is_dormant: { type: boolean }
        parameters: { $ref: "#/components/schemas/Parameters" }
        members: { type: array, items: { $ref: "#/components/schemas/MemberStatus" } }
    MemberStatus:
      type: object
      allOf: [{ $ref: "#/components/schemas/ConfigurationMember" }]
      required: [index, address, highest_version, is_connected, absent_ms, absent_days]
      properties:
        index: { $ref: "#/components/schemas/Count" }
        address: { oneOf: [{ type: string }, { type: "null" }] }
        highest_version: { $ref: "#/components/schemas/Count" }
        is_connected: { type: boolean }
        absent_ms: { $ref: "#/components/schemas/Count" }
        absent_days: { $ref: "#/components/schemas/Count" }
        lacks_shards: { type: boolean }
    ProposalsReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [quorum, proposals, requests, pending_change]
      properties:
        quorum: { $ref: "#/components/schemas/Count" }
        proposals: { type: array, items: { $ref: "#/components/schemas/ProposalStatus" } }
        requests: { type: array, items: { $ref: "#/components/schemas/RequestStatus" } }
        pending_change: { oneOf: [{ $ref: "#/components/schemas/ChangeStatus" }, { type: "null" }] }
    ProgressStatus:
      type: object
      required: [id, member_id, member_name, stage, reason, expiry_day]
      properties:
        id: { $ref: "#/components/schemas/Hex32" }
        member_id: { $ref: "#/components/schemas/Hex32" }
        member_name: { type: string }
        stage: { enum: [voting, queued, pending, void, activated] }
        reason: { type: string }
        expiry_day: { $ref: "#/components/schemas/Count" }
    ProposalStatus:
      type: object
      allOf: [{ $ref: "#/components/schemas/ProgressStatus" }]
      required: [actions, yes_votes, no_votes]
      properties:
        actions: { type: array, items: { type: [object, string], description: "Has one of add, remove, replace, set_parameter and set_protocol_version, or is the string ignore_churn_limit" } }
        yes_votes: { type: array, items: { $ref: "#/components/schemas/Count" } }
        no_votes: { type: array, items: { $ref: "#/components/schemas/Count" } }
    RequestStatus:
      type: object
      allOf: [{ $ref: "#/components/schemas/ProgressStatus" }]
      required: [action]
      properties:
        action: { type: [string, object], description: "leave, or an object with rotate_keys or set_operator_key" }
    ChangeStatus:
      type: object
      required: [id, start_position, abort_day, change]
      properties:
        id: { $ref: "#/components/schemas/Hex32" }
        start_position: { $ref: "#/components/schemas/Count" }
        abort_day: { $ref: "#/components/schemas/Count" }
        change: { $ref: "#/components/schemas/ConfigurationChange" }
    StatusReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [version, federation_id, role, server_index, server_count, member_count, round, commit_index, log_root,
        verified_day, staleness_ms, suggested_expiry_position, is_accepting_events, is_recovering, is_follower,
        catch_up_target, halt_reason, pending_event_count, peers, equivocators, day_progress,
        submit_latency_ms, limits, peer_protocol_version, causes, disk]
      properties:
        version: { type: string }
        peer_protocol_version: { $ref: "#/components/schemas/Count" }
        causes: { type: array, items: { $ref: "#/components/schemas/Cause" } }
        disk: { oneOf: [{ $ref: "#/components/schemas/DiskSpace" }, { type: "null" }] }
        federation_id: { $ref: "#/components/schemas/Hex32" }
        role: { enum: [member, mirror, leaving, removed] }
        server_index: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        server_count: { $ref: "#/components/schemas/Count" }
        member_count: { $ref: "#/components/schemas/Count" }
        configuration_number: { $ref: "#/components/schemas/Count" }
        round: { $ref: "#/components/schemas/Count" }
        commit_index: { $ref: "#/components/schemas/Count" }
        log_root: { oneOf: [{ $ref: "#/components/schemas/Hex32" }, { type: "null" }] }
        verified_day: { $ref: "#/components/schemas/Count" }
        staleness_ms: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        suggested_expiry_position: { $ref: "#/components/schemas/Count" }
        registration_work_bits: { $ref: "#/components/schemas/Count" }
        is_accepting_events: { type: boolean }
        is_recovering: { type: boolean }
        is_follower: { type: boolean }
        catch_up_target: { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        halt_reason: { oneOf: [{ type: string }, { type: "null" }] }
        pending_event_count: { $ref: "#/components/schemas/Count" }
        peers: { $ref: "#/components/schemas/PeerCounts" }
        equivocators: { type: array, items: { $ref: "#/components/schemas/Count" } }
        day_progress: { $ref: "#/components/schemas/DayProgress" }
        submit_latency_ms: { $ref: "#/components/schemas/LatencyQuantiles" }
        membership:
          type: object
          description: The absences, versions and proposals. `absent_member_count` and `fault_margin` are null unless the server is a member whose state is `current` or `no_quorum`.
          properties:
            max_faulty_count: { $ref: "#/components/schemas/Count" }
            absent_member_count: { type: [integer, "null"] }
            fault_margin: { type: [integer, "null"], description: The further members that may fail. }
            protocol_version: { $ref: "#/components/schemas/Count" }
            highest_version: { $ref: "#/components/schemas/Count" }
            upgraded_member_count: { $ref: "#/components/schemas/Count" }
            open_proposal_count: { $ref: "#/components/schemas/Count" }
            unvoted_proposal_count: { $ref: "#/components/schemas/Count" }
            waiting_reason: { type: [string, "null"], description: What the first passed change waits for. }
        history:
          type: object
          description: How far the log is sealed, and which part of it this server stores.
          properties:
            sealed_segment_count: { $ref: "#/components/schemas/Count" }
            sealed_position: { $ref: "#/components/schemas/Count" }
            encoded_position: { $ref: "#/components/schemas/Count" }
            first_indexed_position: { $ref: "#/components/schemas/Count" }
            missing_table_position: { $ref: "#/components/schemas/Count" }
            unmoved_shard_count: { $ref: "#/components/schemas/Count" }
            unexported_segment_count: { $ref: "#/components/schemas/Count" }
            snapshot:
              type: [object, "null"]
              description: The snapshot that is being downloaded.
              properties:
                position: { $ref: "#/components/schemas/Count" }
                chunk_count: { $ref: "#/components/schemas/Count" }
                stored_chunk_count: { $ref: "#/components/schemas/Count" }
        storage:
          type: object
          description: The size of the data directory, and the state of pruning and shard repair.
          properties:
            used_bytes: { $ref: "#/components/schemas/Count" }
            shard_bytes: { $ref: "#/components/schemas/Count" }
            prunable_bytes: { $ref: "#/components/schemas/Count" }
            max_bytes: { type: [integer, "null"], description: Null on an archive. }
            capacity_bytes: { type: [integer, "null"] }
            days_until_full: { type: [integer, "null"] }
            is_full: { type: boolean, description: Only control events are accepted. }
            pruning_wait: { enum: [unsealed, retention, shard, error, null] }
            pruning_error: { type: [string, "null"] }
            missing_shard_count: { $ref: "#/components/schemas/Count" }
            unchecked_shard_count: { $ref: "#/components/schemas/Count" }
            shard_error: { type: [string, "null"] }
        limits: { $ref: "#/components/schemas/Limits" }
    DiagnosticsReply:
      type: object
      allOf: [{ $ref: "#/components/schemas/Label" }]
      required: [servers, recent_rounds, equivocations, upstreams]
      properties:
        servers: { type: array, items: { $ref: "#/components/schemas/ServerDiagnostics" } }
        recent_rounds: { type: array, items: { $ref: "#/components/schemas/RoundDiagnostics" } }
        equivocations: { type: array, items: { $ref: "#/components/schemas/EquivocationProof" } }
        upstreams:
          type: array
          items:
            type: object
            required: [url, label, error]
            properties:
              url: { type: string }
              label: { oneOf: [{ $ref: "#/components/schemas/Label" }, { type: "null" }] }
              error: { type: [string, "null"] }
    Account:
      type: object
      required: [key, registration_day, age, unlock_days]
      properties:
        key: { $ref: "#/components/schemas/Hex32" }
        registration_day: { type: integer }
        age: { $ref: "#/components/schemas/Count" }
        unlock_days: { $ref: "#/components/schemas/UnlockDays" }
    UnlockDays:
      type: object
      required: [vote, post, moderation]
      properties:
        vote: { type: integer }
        post: { type: integer }
        moderation: { type: integer }
    Parameters:
      type: object
      required: [wave_length, leader_slot_count, gc_depth, round_payload_bytes, replay_window,
        day_iterations, day_min_duration_ms, post_min_age, moderation_min_age]
      properties:
        wave_length: { $ref: "#/components/schemas/Count" }
        leader_slot_count: { $ref: "#/components/schemas/Count" }
        gc_depth: { $ref: "#/components/schemas/Count" }
        round_payload_bytes: { $ref: "#/components/schemas/Count" }
        replay_window: { $ref: "#/components/schemas/Count" }
        day_iterations: { $ref: "#/components/schemas/Count" }
        day_min_duration_ms: { $ref: "#/components/schemas/Count" }
        post_min_age: { $ref: "#/components/schemas/Count" }
        moderation_min_age: { $ref: "#/components/schemas/Count" }
        segment_bytes: { $ref: "#/components/schemas/Count" }
        stripe_entry_count: { $ref: "#/components/schemas/Count" }
        min_member_count: { $ref: "#/components/schemas/Count" }
        drop_rejected_bodies: { type: boolean }
        max_body_bytes.registration: { $ref: "#/components/schemas/Count" }
        max_body_bytes.vote: { $ref: "#/components/schemas/Count" }
        max_body_bytes.post: { $ref: "#/components/schemas/Count" }
        max_body_bytes.moderation: { $ref: "#/components/schemas/Count" }
        registration_step: { $ref: "#/components/schemas/Count" }
    Member:
      type: object
      required: [name, identity_key, certificate_key, proof_of_possession, coin_key]
      properties:
        name: { type: string }
        identity_key: { $ref: "#/components/schemas/Hex32" }
        certificate_key: { $ref: "#/components/schemas/Hex96" }
        proof_of_possession: { $ref: "#/components/schemas/Hex48" }
        coin_key: { $ref: "#/components/schemas/Hex96" }
    ImportedAccounts:
      type: object
      required: [digest, count]
      properties:
        digest: { $ref: "#/components/schemas/Hex32" }
        count: { $ref: "#/components/schemas/Count" }
    Cause:
      type: object
      required: [code, severity, message, age_ms]
      properties:
        code: { type: string, description: One of the causes in operations.md }
        severity: { type: string, enum: [error, warning, info] }
        message: { type: string }
        age_ms: { $ref: "#/components/schemas/Count" }
    DiskSpace:
      type: object
      required: [free_bytes, total_bytes, growth_bytes_per_day]
      properties:
        free_bytes: { $ref: "#/components/schemas/Count" }
        total_bytes: { $ref: "#/components/schemas/Count" }
        growth_bytes_per_day: { $ref: "#/components/schemas/Count" }
    PeerCounts:
      type: object
      required: [connected_count, total_count, required_count]
      properties:
        connected_count: { $ref: "#/components/schemas/Count" }
        total_count: { $ref: "#/components/schemas/Count" }
        required_count: { $ref: "#/components/schemas/Count" }
    DayProgress:
      type: object
      required: [completed_iterations, day_iterations, elapsed_ms, day_min_duration_ms,
        chain_duration_ms]
      properties:
        chain_duration_ms: { $ref: "#/components/schemas/Count" }
        completed_iterations: { $ref: "#/components/schemas/Count" }
        day_iterations: { $ref: "#/components/schemas/Count" }
        elapsed_ms: { $ref: "#/components/schemas/Count" }
        day_min_duration_ms: { $ref: "#/components/schemas/Count" }
    LatencyQuantiles:
      type: object
      required: [sample_count, p50, p99, p999, max]
      properties:
        sample_count: { $ref: "#/components/schemas/Count" }
        p50: { type: number }
        p99: { type: number }
        p999: { type: number }
        max: { type: number }
    Limits:
      type: object
      required: [max_body_bytes, max_json_request_bytes, max_bulk_request_bytes,
        max_bulk_event_count, max_page_entry_count, default_wait_ms, max_wait_ms, replay_window,
        max_pending_event_count, max_connection_count, max_subscriber_count]
      properties:
        max_body_bytes: { $ref: "#/components/schemas/Count" }
        max_body_bytes_by_kind: { type: object, additionalProperties: { $ref: "#/components/schemas/Count" } }
        max_json_request_bytes: { $ref: "#/components/schemas/Count" }
        max_bulk_request_bytes: { $ref: "#/components/schemas/Count" }
        max_bulk_event_count: { $ref: "#/components/schemas/Count" }
        max_page_entry_count: { $ref: "#/components/schemas/Count" }
        default_wait_ms: { $ref: "#/components/schemas/Count" }
        max_wait_ms: { $ref: "#/components/schemas/Count" }
        replay_window: { $ref: "#/components/schemas/Count" }
        max_pending_event_count: { $ref: "#/components/schemas/Count" }
        max_connection_count: { $ref: "#/components/schemas/Count" }
        max_subscriber_count: { $ref: "#/components/schemas/Count" }
    ServerDiagnostics:
      type: object
      required: [index, name, is_connected, mismatched_protocol_version, latest_round, round_trip_ms, lateness_ms, version, is_follower]
      properties:
        mismatched_protocol_version:
          { oneOf: [{ $ref: "#/components/schemas/Count" }, { type: "null" }] }
        index: { $ref: "#/components/schemas/Count" }
        name: { type: string }
        is_connected: { type: boolean }
        latest_round: { $ref: "#/components/schemas/Count" }
        round_trip_ms: { oneOf: [{ type: number }, { type: "null" }] }
        lateness_ms:
          description: The mean time by which its recent vertices followed the first f + 1 of their rounds.
          oneOf: [{ type: number }, { type: "null" }]
        version: { oneOf: [{ type: string }, { type: "null" }] }
        is_follower: { type: boolean }
    RoundDiagnostics:
      type: object
      required: [round, authors, committed_leaders]
      properties:
        round: { $ref: "#/components/schemas/Count" }
        authors: { type: array, items: { $ref: "#/components/schemas/Count" } }
        committed_leaders: { type: array, items: { $ref: "#/components/schemas/Count" } }
    EquivocationProof:
      type: object
      required: [author, round, digests, vertices]
      properties:
        author: { $ref: "#/components/schemas/Count" }
        round: { $ref: "#/components/schemas/Count" }
        digests: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        vertices: { type: array, items: { $ref: "#/components/schemas/Hex" } }
