package importer

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/base/currency"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// Format says how to read what a file leaves ambiguous.
type Format struct {
	// DecimalSeparator is empty if amounts are whole minor units, and otherwise precedes the fraction of major units.
	DecimalSeparator string
	// Location is the zone of times without an offset, which are errors if it is nil.
	Location *time.Location
	// DateOrder is "dmy" or "mdy" for dates such as 01/02/2019, which are errors if it is empty.
	DateOrder      string
	IgnoredColumns []string
	// JoinRows makes consecutive rows with the same id the postings of one transfer.
	JoinRows bool
}

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// parseAmount returns the minor units of a value of field, which has no sign.
func (f *Format) parseAmount(field column, text, currencyCode string) (int64, error) {
	digits := text
	if f.DecimalSeparator != "" {
		decimalPlaces, err := currency.GetDecimalPlaces(currencyCode)
		whole, fraction, _ := strings.Cut(text, f.DecimalSeparator)
		switch {
		case err != nil:
			return 0, fmt.Errorf("currency=%.20q %w, so give its amounts in minor units, without --decimal-separator", currencyCode, err)
		case whole == "" || !isDigits(whole+fraction) || len(strings.TrimRight(fraction, "0")) > decimalPlaces:
			return 0, fmt.Errorf("%s=%.40q must be digits with at most %d after %q, without a sign or a thousands separator",
				columnNames[field], text, decimalPlaces, f.DecimalSeparator)
		}
		digits = whole + (fraction + "0000")[:decimalPlaces]
	}
	if digits == "" || !isDigits(digits) {
		return 0, fmt.Errorf("%s=%.40q must be whole minor units (1250 for 12.50), without a sign or a separator; for major units, set --decimal-separator", columnNames[field], text)
	}
	amount, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s=%.40q exceeds 2^63 - 1 minor units", columnNames[field], text)
	}
	return amount, nil
}

// These layouts are RFC 3339 and what databases and spreadsheets make of it. Each also accepts a fraction of a second.
var (
	zonedLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05 Z07:00", "2006-01-02T15:04:05 Z0700", "2006-01-02T15:04Z07:00"}
	localLayouts = []string{"2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly}
)

// datePattern matches the start of a text that has a numeric date.
var datePattern = regexp.MustCompile(`^(\d{1,4})([-./])(\d{1,2})[-./](\d{1,4})($|[ Tt])`)

// normalizeDate rewrites the date at the start of a value of field as YYYY-MM-DD, if it has a year of four digits.
func (f *Format) normalizeDate(field column, text string) (string, error) {
	if text == "" || len(text) >= len(time.DateOnly) && text[4] == '-' && text[7] == '-' && isDigits(text[8:10]) {
		return text, nil
	}
	parts := datePattern.FindStringSubmatch(text)
	if parts == nil {
		return text, nil
	}
	year, month, day := parts[1], parts[3], parts[4]
	switch {
	case len(year) == 4:
	case len(day) != 4:
		return text, nil
	case f.DateOrder == "mdy":
		year, month, day = day, year, month
	case f.DateOrder == "dmy" || parts[2] == ".":
		year, day = day, year
	default:
		return "", fmt.Errorf("%s=%.40q may have the day or the month first; set --date-order", columnNames[field], text)
	}
	return fmt.Sprintf("%s-%02s-%02s%s", year, month, day, text[len(parts[0])-len(parts[5]):]), nil
}

func (f *Format) parseTime(text string) (time.Time, error) {
	normalized, err := f.normalizeDate(columnOriginalTime, strings.ToUpper(text))
	if err != nil {
		return time.Time{}, err
	}
	if dateLength := len(time.DateOnly); len(normalized) > dateLength && normalized[dateLength] == ' ' {
		normalized = strings.Replace(normalized, " ", "T", 1)
	}
	for _, layout := range zonedLayouts {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed, nil
		}
	}
	for _, layout := range localLayouts {
		if _, err := time.Parse(layout, normalized); err == nil && f.Location == nil {
			return time.Time{}, fmt.Errorf("original_time=%q has no time zone; set --time-zone", text)
		} else if err == nil {
			return parseLocalTime(layout, normalized, f.Location)
		}
	}
	return time.Time{}, fmt.Errorf("original_time=%.60q must be in RFC 3339, such as 2019-03-01T14:30:00Z or 2019-03-01 14:30:00+01:00", text)
}

// parseLocalTime refuses a time of day that a change of the zone's offset skips or repeats.
func parseLocalTime(layout, text string, location *time.Location) (time.Time, error) {
	wallTime, _ := time.Parse(layout, text)
	if layout == time.DateOnly {
		return ledger.GetStartOfDay(wallTime, location), nil
	}
	var instants []time.Time
	for _, distance := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wallTime.Add(distance).In(location).Zone()
		instant := wallTime.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actualOffset := instant.Zone(); actualOffset == offset && (len(instants) == 0 || !instants[0].Equal(instant)) {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return time.Time{}, fmt.Errorf("original_time=%q occurs %d times in %s, where the offset changes then; add its offset", text, len(instants), location)
	}
	return instants[0], nil
}

func parseBool(field column, text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0", "":
		return false, nil
	}
	return false, fmt.Errorf("%s=%.20q must be true or false", columnNames[field], text)
}
