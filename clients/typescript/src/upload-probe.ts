import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type { ClientUnaryCall } from "@grpc/grpc-js";

import type { Gateway } from "./gateway.js";

const CHECK_PATH = "/grpc.health.v1.Health/Check";
/** Any status is an answer, and that of an unknown service needs nothing from the cluster. */
const CHECK_REQUEST = new BinaryWriter().tag(1, WireType.LengthDelimited).string("probe").finish();

/**
 * The transport keeps an expired unary call until the link has carried all earlier frames. A health check that follows it shows
 * when that has happened. One that is overdue is repeated, because a proxy may have passed it to a gateway that hangs.
 */
export class UploadProbe {
  readonly #checks: ClientUnaryCall[] = [];
  #durationMs = 0;

  constructor(private readonly gateway: Gateway, private readonly periodMs: number) {}

  /** While it is true, further unary calls would only lengthen the transport's queue. */
  get isOverdue(): boolean {
    return this.#checks.length > 1;
  }

  recordExpiredCall(): void {
    if (this.#checks.length === 0) {
      this.#durationMs = 0;
      this.#sendCheck();
    }
  }

  handleTick(tickMs: number): void {
    if (this.#checks.length > 0 && (this.#durationMs += tickMs) >= this.periodMs * 2 ** (this.#checks.length - 1)) {
      this.#sendCheck();
    }
  }

  #sendCheck(): void {
    const check = this.gateway.callUnary(CHECK_PATH, CHECK_REQUEST, () => undefined, Infinity, () => {
      if (this.#checks.includes(check)) {
        this.#checks.splice(0).forEach((other) => other.cancel());
      }
    });
    this.#checks.push(check);
  }
}
