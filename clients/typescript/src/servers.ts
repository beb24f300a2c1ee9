import { describeValue } from "./errors.js";
import { type Reply, type RequestOptions, sendRequest } from "./http.js";

/** The base URLs of servers, in order of preference. They have no credentials, so messages may include them. */
export class ServerList {
  /** The `Authorization` header of each URL that had credentials. No inspection or serialization shows a `#` field. */
  readonly #authorizations: ReadonlyMap<string, string>;

  private constructor(
    public urls: readonly string[],
    authorizations: ReadonlyMap<string, string>,
  ) {
    this.#authorizations = authorizations;
  }

  /** A repeated URL counts once. An error omits the URL, because a password in an invalid one cannot be located. */
  static parseUrls(texts: readonly string[]): ServerList {
    if (!Array.isArray(texts)) throw new TypeError(`urls is ${describeValue(texts)}; expected an array`);
    if (texts.length === 0) throw new RangeError("urls must list at least one server");
    const authorizations = new Map<string, string>();
    const urls = texts.map((text: string, index) => {
      // With an `@` in the path, the parser would take the start of a password for a port.
      if (!/^https?:\/\/[^/\\?#]+(\/[^@?#]*)?$/.test(text) || !URL.canParse(text)) {
        throw new RangeError(`urls[${index}] is invalid; expected http://HOST:PORT or https://HOST, with any password or @ in a path percent-encoded`);
      }
      const { origin, pathname, username, password } = new URL(text);
      const url = origin + pathname.replace(/\/+$/, "");
      const credentials = `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, (_, hex: string) => String.fromCharCode(parseInt(hex, 16)));
      if (credentials !== ":") authorizations.set(url, `Basic ${btoa(credentials)}`);
      return url;
    });
    return new ServerList([...new Set(urls)], authorizations);
  }

  /** Requests `path` from the server at `url`, with its credentials. */
  sendRequest(url: string, path: string, options: RequestOptions): Promise<Reply> {
    const authorization = this.#authorizations.get(url);
    return sendRequest(url + path, authorization ? { ...options, headers: { ...options.headers, Authorization: authorization } } : options);
  }

  promoteServer(url: string): void {
    this.urls = [url, ...this.urls.filter((otherUrl) => otherUrl !== url)];
  }

  demoteServer(url: string): void {
    this.urls = [...this.urls.filter((otherUrl) => otherUrl !== url), url];
  }
}
