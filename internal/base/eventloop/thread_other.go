//go:build !linux

package eventloop

import "time"

func sleepThread(delay time.Duration) { time.Sleep(delay) }

func yieldThread() {}
