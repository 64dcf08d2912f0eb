package config

import (
	"os"
	"strings"
)

// ReadBootID returns the ID that the processes of one running kernel share, also in containers, or "" if it has none.
func ReadBootID() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content))
}
