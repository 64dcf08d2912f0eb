package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/ledger"
)

func TestDayCoversItsInstantsInItsZone(t *testing.T) {
	for _, test := range []struct{ day, timeZone, first, next string }{
		{"2027-01-31", "", "2027-01-31T00:00:00Z", "2027-02-01T00:00:00Z"},
		{"2027-03-28", "Europe/Berlin", "2027-03-27T23:00:00Z", "2027-03-28T22:00:00Z"},
		// These zones skip midnight, and repeat it.
		{"2018-11-04", "America/Sao_Paulo", "2018-11-04T03:00:00Z", "2018-11-05T02:00:00Z"},
		{"2024-03-31", "Asia/Beirut", "2024-03-30T22:00:00Z", "2024-03-31T21:00:00Z"},
		{"2024-11-03", "America/Havana", "2024-11-03T04:00:00Z", "2024-11-04T05:00:00Z"},
		{"2021-10-29", "Asia/Amman", "2021-10-28T21:00:00Z", "2021-10-29T22:00:00Z"},
	} {
		period, err := ledger.ParsePeriod(test.day, test.day, test.timeZone)
		require.NoError(t, err)
		require.Equal(t, []string{test.first, test.next}, []string{period.First.UTC().Format(time.RFC3339Nano), period.Last.Add(1).UTC().Format(time.RFC3339Nano)}, test.timeZone)
	}
}

func TestInvalidPeriodNamesTheValue(t *testing.T) {
	for message, arguments := range map[string][3]string{
		`from="01/02/2027" must be a date`:    {"01/02/2027", "", ""},
		`to="2027-01-31T12:00:00" must be`:    {"", "2027-01-31T12:00:00", ""},
		`to="2027-02-30" must be`:             {"", "2027-02-30", ""},
		`from="2027-02-01" must not follow`:   {"2027-02-01", "2027-01-31", ""},
		`time_zone="Local" must be an IANA`:   {"", "", "Local"},
		`time_zone="Germany" must be an IANA`: {"", "", "Germany"},
	} {
		_, err := ledger.ParsePeriod(arguments[0], arguments[1], arguments[2])
		require.ErrorContains(t, err, message)
	}
}
