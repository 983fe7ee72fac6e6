import { SyncError } from "./errors.js";

/** Runs jobs one at a time, in the order of their arrival. */
export class Queue {
  private last: Promise<unknown> = Promise.resolve();

  run<T>(job: () => Promise<T>): Promise<T> {
    const result = this.last.then(job);
    this.last = result.catch(() => {});
    return result;
  }

  /** The same, but if the job hasn't started in time, it never does and this throws `BUSY`. */
  runWithin<T>(ms: number, message: string, job: () => Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      let isLate = false;
      const timer = setTimeout(() => {
        isLate = true;
        reject(new SyncError("BUSY", message));
      }, ms);
      void this.run(async () => {
        clearTimeout(timer);
        if (!isLate) await job().then(resolve, reject);
      });
    });
  }
}
