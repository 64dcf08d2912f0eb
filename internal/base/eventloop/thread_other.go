//go:build !linux

package eventloop

func yieldThread() {}
