// Lets any number of concurrent calls, over HTTP or gRPC, read each other's writes.

export class Bookmarks {
  private readonly kept = new Set<string>();

  /** Makes one call with every bookmark that is kept. The answer's then replaces those that were sent. */
  async send<T>(call: (bookmark: string) => Promise<T>, bookmarkOf: (answer: T) => string | undefined): Promise<T> {
    const sent = [...this.kept];
    const answer = await call(sent.join(","));
    const bookmark = bookmarkOf(answer);
    if (bookmark) {
      for (const covered of sent) this.kept.delete(covered);
      this.kept.add(bookmark);
    }
    return answer;
  }
}
