package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/client"
)

func TestTimeoutWithoutAUnitIsRefused(t *testing.T) {
	_, err := client.New(client.Options{URLs: []string{"unused"}, Token: "token", Timeout: 5000})
	require.ErrorContains(t, err, "Timeout=5µs")
}
