/** An error of the package or of the server. Errors in the app's own SQL are its driver's. */
export class SyncError extends Error {
  override name = "SyncError";
  readonly code: string;

  constructor(code: string, message: string, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
  }
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Whether the server says that the file's database was deleted, or that another has its name. */
export function saysIsGone({ code, message }: SyncError): boolean {
  if (code === "CONFLICT") return message.includes("synced with another database");
  return code === "NOT_FOUND" || code === "ERASED";
}

/** Libraries name their errors differently, but all pass on SQLite's message. */
export function breaksConstraint(error: unknown): boolean {
  return /constraint failed|datatype mismatch|cannot store \w+ value/.test(messageOf(error));
}
