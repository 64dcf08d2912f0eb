import type { status } from "@grpc/grpc-js";

/** The failure of a call that is not an operation. Its code is a gRPC status code. */
export class KaldenError extends Error {
  override readonly name = "KaldenError";

  constructor(readonly code: status, message: string) {
    super(message);
  }
}

/** The failure of a call or attempt. It is no Error, because a stack trace would cost more than the attempt. */
export interface Failure {
  code: status;
  message: string;
  /** Whether an operation may have committed. */
  isAmbiguous: boolean;
}
