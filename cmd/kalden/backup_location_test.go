package main

import (
	"os"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestS3FlagsNeedAnS3Location(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	// Opening a location does no I/O, so nothing connects to the endpoint.
	const endpoint = "--s3-endpoint=http://127.0.0.1:1"
	for _, test := range []struct {
		arguments       []string
		expectedMessage string
	}{
		{[]string{"s3:/bucket/ledger", endpoint}, "is not s3://BUCKET/PREFIX"},
		{[]string{"bucket/ledger", endpoint}, "is not s3://BUCKET/PREFIX"},
		{[]string{"/srv/s3:/bucket", "--s3-region=eu-central-1"}, "is not s3://BUCKET/PREFIX"},
		{[]string{"s3:/bucket/ledger"}, "neither a directory nor"},
		{[]string{"S3:bucket"}, "neither a directory nor"},
		{[]string{"https:/host/bucket"}, "neither a directory nor"},
		{[]string{"s3://bucket/new", "--base-backup=s3:/bucket/old", endpoint}, "neither a directory nor"},
		{[]string{"./s3:/bucket"}, ""},
		{[]string{"backup-12:00"}, ""},
		{[]string{"s3://bucket/new", "--base-backup=old", endpoint}, ""},
		{[]string{"new", "--base-backup=s3://bucket/old", endpoint}, ""},
	} {
		command := &cobra.Command{}
		command.SetContext(t.Context())
		getOptions := addVerifyFlags(command, new(stageProgress))
		require.NoError(t, command.ParseFlags(test.arguments))
		if _, err := getOptions(test.arguments[0]); test.expectedMessage == "" {
			require.NoError(t, err, test.arguments)
		} else {
			require.ErrorContains(t, err, test.expectedMessage, test.arguments)
		}
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}
