/** A bound on the requests in flight. More would only lengthen the turns of the event loop. */

const MAX_IN_FLIGHT = 1024;

export class Room {
  #free = MAX_IN_FLIGHT;
  /** In order of arrival. */
  readonly #waiting = new Set<() => void>();

  /** Whether a place came free in time. If one did, call `leave` afterwards. */
  async enter(timeoutMs: number): Promise<boolean> {
    if (this.#free > 0) {
      this.#free -= 1;
      return true;
    }
    return new Promise((resolve) => {
      const end = (hasPlace: boolean) => {
        this.#waiting.delete(admit);
        clearTimeout(timer);
        resolve(hasPlace);
      };
      const admit = () => end(true);
      const timer = setTimeout(end, timeoutMs, false);
      this.#waiting.add(admit);
    });
  }

  leave(): void {
    const [admit] = this.#waiting;
    if (admit) admit();
    else this.#free += 1;
  }
}
