package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadOutputBlocksNothingAndDropsAreCounted(t *testing.T) {
	const lineBytes = 1 << 10
	const lineCount = 3 * maxQueuedBytes / lineBytes
	reader, output := io.Pipe()
	writer := &Writer{Output: output, OnDrop: func(count int) { _, _ = io.WriteString(output, strings.Repeat("dropped\n", count)) }}
	for index := range lineCount {
		_, err := fmt.Fprintf(writer, "%0*d\n", lineBytes-1, index)
		require.NoError(t, err)
	}
	writer.Flush()

	scanner, previousLine, droppedCount := bufio.NewScanner(reader), "", 0
	for range lineCount {
		require.True(t, scanner.Scan())
		if scanner.Text() == "dropped" {
			droppedCount++
			continue
		}
		require.Greater(t, scanner.Text(), previousLine)
		previousLine = scanner.Text()
	}
	require.GreaterOrEqual(t, droppedCount, lineCount/3)
	require.LessOrEqual(t, droppedCount, 2*lineCount/3)
}
