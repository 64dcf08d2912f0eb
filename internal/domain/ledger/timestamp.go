package ledger

import (
	"strconv"
	"time"
)

const (
	// MinTimestamp is 2001-09-09, the first timestamp with 19 digits, and precedes every commit. A present
	// time in seconds, milliseconds, microseconds or 100 ns ticks, and a date written as digits, are all lower.
	MinTimestamp = 1_000_000_000_000_000_000
	// minAmbiguousTimestamp is the lowest value that could be a year. Lower ones can only mean "before
	// every commit", as in a poller's first min_timestamp of 0 + 1.
	minAmbiguousTimestamp = 1000
	formattedTimeLength   = len("2006-01-02T15:04:05.000000000Z")
)

// ValidateTimestamp returns an InvalidArgument error that names field if timestamp is probably not in nanoseconds.
func ValidateTimestamp(field string, timestamp uint64) error {
	if timestamp >= minAmbiguousTimestamp && timestamp < MinTimestamp {
		return newFieldError("%s=%d would mean %s: expected nanoseconds since 1970 (19 digits), not seconds, milliseconds, microseconds or a date",
			field, timestamp, FormatTimestamp(timestamp))
	}
	return nil
}

// FormatTimestamp returns timestamp in RFC 3339, in UTC with nine fractional digits, so that the texts
// sort like the timestamps. It runs for every commit, and a custom layout would miss the fast path of package time.
func FormatTimestamp(timestamp uint64) string {
	return string(appendTimestamp(make([]byte, 0, 32), timestamp))
}

// FormatTime is FormatTimestamp for any time of the years 0 to 9999.
func FormatTime(instant time.Time) string { return string(appendTime(make([]byte, 0, 32), instant)) }

func appendTimestamp(text []byte, timestamp uint64) []byte {
	const second = uint64(time.Second)
	return appendTime(text, time.Unix(int64(timestamp/second), int64(timestamp%second)))
}

func appendTime(text []byte, instant time.Time) []byte {
	text = instant.UTC().AppendFormat(text, time.RFC3339)
	zoneIndex := len(text) - 1
	// The leading 1 pads the fraction with zeros, and is replaced by the decimal point.
	text = strconv.AppendUint(text[:zoneIndex], uint64(time.Second)+uint64(instant.Nanosecond()), 10)
	text[zoneIndex] = '.'
	return append(text, 'Z')
}
