// Package gatewaymemory measures the peak memory of a gateway under oversized requests and unread results.
package gatewaymemory
