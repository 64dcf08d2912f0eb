import { type ChannelOptions, experimental } from "@grpc/grpc-js";

/** The scheme of a target whose channel has the option ADDRESS_OPTION. */
export const SCHEME = "kalden";
export const ADDRESS_OPTION = "kalden.address";

/** grpc-js passes an address to net.connect, which looks up the host, and destroys the socket when signal is aborted. */
export interface AbortableAddress {
  host: string;
  port: number;
  signal: AbortSignal;
}

/** Resolves a target to its AbortableAddress. grpc-js itself has no way to end a connection before its handshakes are complete. */
class AbortableResolver implements experimental.Resolver {
  #isResolved = false;

  constructor(_: experimental.GrpcUri, private readonly listener: experimental.ResolverListener, private readonly options: ChannelOptions) {}

  static getDefaultAuthority(target: experimental.GrpcUri): string {
    return target.path;
  }

  updateResolution(): void {
    if (!this.#isResolved) {
      this.#isResolved = true;
      process.nextTick(this.listener, experimental.statusOrFromValue([{ addresses: [this.options[ADDRESS_OPTION]] }]), {}, null, "");
    }
  }

  destroy(): void {
    this.#isResolved = false;
  }
}

experimental.registerResolver(SCHEME, AbortableResolver);
