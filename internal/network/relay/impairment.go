package relay

import "time"

// Impairment is a fault of one direction of a connection.
type Impairment struct {
	// Delay adds to that of the round trip.
	Delay time.Duration `json:"delay,omitempty"`
	// LossRate is the share of packets that the kernel drops, so that the sender's TCP retransmits them.
	LossRate float64 `json:"loss_rate,omitempty"`
	// BitsPerSecond, if set, limits the throughput.
	BitsPerSecond float64 `json:"bits_per_second,omitempty"`
	// IsHeld delivers nothing, not even the end of the stream.
	IsHeld bool `json:"is_held,omitempty"`
}

// Connection describes an accepted connection.
type Connection struct {
	SourcePort    int
	ListenAddress string
	OpenTime      time.Time
}

// Selector returns the impairments of what the source of connection sends, and of what it receives.
// It is never called concurrently.
type Selector func(connection Connection) (sent, received Impairment)
