package evidence

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// decoder reads canonical encodings. After the first failure every method returns a zero value.
// It reads from a string, so that all strings of a record share one allocation.
type decoder struct {
	rest string
	err  error
}

func (d *decoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.rest, d.err = "", fmt.Errorf(format, arguments...)
	}
}

func (d *decoder) finishDecoding() error {
	if len(d.rest) > 0 {
		d.setError("%d trailing bytes", len(d.rest))
	}
	return d.err
}

func (d *decoder) readFixed(field string, length uint64) string {
	if length > uint64(len(d.rest)) {
		d.setError("%s needs %d bytes, %d remain", field, length, len(d.rest))
		return ""
	}
	value := d.rest[:length]
	d.rest = d.rest[length:]
	return value
}

func (d *decoder) readByte(field string) byte {
	if value := d.readFixed(field, 1); value != "" {
		return value[0]
	}
	return 0
}

func (d *decoder) readUint64(field string) uint64 {
	if value := d.readFixed(field, 8); value != "" {
		return binary.BigEndian.Uint64([]byte(value))
	}
	return 0
}

func (d *decoder) readBoundedUvarint(field string, minimum, maximum uint64) uint64 {
	value, length := binary.Uvarint([]byte(d.rest[:min(len(d.rest), binary.MaxVarintLen64)]))
	switch {
	case length <= 0 || (length > 1 && d.rest[length-1] == 0):
		d.setError("%s is not a minimal varint", field)
	case value < minimum || value > maximum:
		d.setError("%s=%d is outside [%d, %d]", field, value, minimum, maximum)
	default:
		d.rest = d.rest[length:]
		return value
	}
	return 0
}

func (d *decoder) readString(field string) string {
	return d.readFixed(field, d.readBoundedUvarint(field, 0, MaxLeafSize))
}

func (d *decoder) readAmount(field string, minimum uint64) int64 {
	return int64(d.readBoundedUvarint(field, minimum, math.MaxInt64))
}

// readTimestamp accepts 1 to 2^63 - 1.
func (d *decoder) readTimestamp(field string) uint64 {
	value := d.readUint64(field)
	if value == 0 || value > math.MaxInt64 {
		d.setError("%s=%d is outside [1, %d]", field, value, int64(math.MaxInt64))
	}
	return value
}

func (d *decoder) readTime(field string) string {
	value := d.readString(field)
	if _, err := time.Parse(time.RFC3339, value); err != nil {
		d.setError("%s=%q is not in RFC 3339", field, value)
	}
	return value
}

// getFlag returns flag if isSet, and otherwise 0.
func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
