/** The base URLs of servers, in order of preference. */
export class ServerList {
  constructor(public urls: readonly string[]) {}

  promoteServer(url: string): void {
    this.urls = [url, ...this.urls.filter((otherUrl) => otherUrl !== url)];
  }

  demoteServer(url: string): void {
    this.urls = [...this.urls.filter((otherUrl) => otherUrl !== url), url];
  }
}
