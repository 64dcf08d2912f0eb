package authentication

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDenialLogBoundsEachCredentialSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		denials, listAttributes := NewDenialLog(slog.New(slog.NewTextHandler(&output, nil))), func() []any { return []any{"method", "GetAccount"} }
		for range 3500 {
			denials.LogDenial("frequent", listAttributes)
			time.Sleep(time.Millisecond)
		}
		denials.LogDenial("rare", listAttributes)
		time.Sleep(summaryDelay)
		synctest.Wait()
		require.Equal(t, denialBurstCount+3, strings.Count(output.String(), "credential=frequent method=GetAccount"))
		require.Equal(t, 1, strings.Count(output.String(), "credential=rare"))
		require.Contains(t, output.String(), "credential=frequent suppressed_count=3487\n")
	})
}
