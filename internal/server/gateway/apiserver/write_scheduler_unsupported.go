//go:build go1.27 && !http2legacy

package apiserver

// From Go 1.27 on, x/net ignores writeScheduler without that tag, and a client that sends before it reads would deadlock.
const _ int = "with Go 1.27 or later, build with -tags http2legacy"
