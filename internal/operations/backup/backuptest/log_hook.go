package backuptest

import (
	"context"
	"log/slog"
)

// LogHook is a slog.Handler that calls itself.
type LogHook func(record slog.Record)

// Enabled implements slog.Handler.
func (LogHook) Enabled(context.Context, slog.Level) bool { return true }

// WithAttrs implements slog.Handler.
func (h LogHook) WithAttrs([]slog.Attr) slog.Handler { return h }

// WithGroup implements slog.Handler.
func (h LogHook) WithGroup(string) slog.Handler { return h }

// Handle implements slog.Handler.
func (h LogHook) Handle(_ context.Context, record slog.Record) error {
	h(record)
	return nil
}
