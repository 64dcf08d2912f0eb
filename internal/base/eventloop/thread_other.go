//go:build !linux

package eventloop

import "time"

func yieldThread() {}

func sleepThread(duration time.Duration) { time.Sleep(duration) }
