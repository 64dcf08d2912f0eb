package objectstore_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// exchange is a request that a scripted server expects, and its response. The body of an error is its code.
type exchange struct {
	method     string
	statusCode int
	body       string
}

// truncatedBody selects a response that is shorter than its Content-Length.
const truncatedBody = "truncated"

// openScriptedStore returns a store that must make exactly the requests of script.
func openScriptedStore(t *testing.T, script ...exchange) objectstore.Store {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		step := script[min(int(requestCount.Add(1)), len(script))-1]
		assert.Equal(t, step.method, request.Method)
		response.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
		response.Header().Set("ETag", `"1"`)
		if step.body == truncatedBody {
			response.Header().Set("Content-Length", "100")
		}
		if response.WriteHeader(step.statusCode); step.statusCode != http.StatusOK {
			step.body = fmt.Sprintf("<Error><Code>%s</Code></Error>", step.body)
		}
		_, _ = io.WriteString(response, step.body)
	}))
	t.Cleanup(func() {
		server.Close()
		require.EqualValues(t, len(script), requestCount.Load())
	})
	store, err := objectstore.Open(t.Context(), "s3://bucket", objectstore.S3Options{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return store
}

func TestOutcomesOfAConditionalS3Write(t *testing.T) {
	slowDown, conflict := exchange{"PUT", 503, "SlowDown"}, exchange{"PUT", 409, "ConditionalRequestConflict"}
	mismatch := exchange{"PUT", 412, "PreconditionFailed"}
	for name, test := range map[string]struct {
		script      []exchange
		expectedErr error
	}{
		"applied and retried":               {[]exchange{slowDown, mismatch, {"GET", 200, "own"}}, nil},
		"retried while it is being applied": {[]exchange{slowDown, conflict, mismatch, {"GET", 200, "own"}}, nil},
		"concurrent write fails":            {[]exchange{conflict, {"PUT", 200, ""}}, nil},
		"concurrent write succeeds":         {[]exchange{conflict, mismatch, {"GET", 200, "other"}}, fs.ErrExist},
		"denied":                            {[]exchange{{"PUT", 403, "AccessDenied"}}, fs.ErrPermission},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, openScriptedStore(t, test.script...).CreateFile("restored", []byte("own")), test.expectedErr)
		})
	}
}

func TestTruncatedS3ReadIsRetried(t *testing.T) {
	content, err := openScriptedStore(t, exchange{"GET", 200, truncatedBody}, exchange{"GET", 200, "complete"}).ReadFile("manifest")
	require.NoError(t, err)
	require.Equal(t, "complete", string(content))
}

func TestDeniedS3ReadIsNoAbsentFile(t *testing.T) {
	_, err := openScriptedStore(t, exchange{"GET", 403, "AccessDenied"}).ReadFile("restored")
	require.ErrorContains(t, err, "s3:ListBucket")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestDeniedS3RemovalIsNotRepeated(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>probe</Key></Contents></ListBucketResult>"
	store := openScriptedStore(t, exchange{"GET", 200, listing}, exchange{"DELETE", 403, "AccessDenied"})
	for range 2 {
		require.NoError(t, store.RemoveAll("probe"))
	}
}

func TestS3LocationNeedsAnEndpointAndCredentials(t *testing.T) {
	for expectedMessage, options := range map[string]objectstore.S3Options{
		"AWS_ACCESS_KEY_ID":            {Endpoint: "http://127.0.0.1:1"},
		`s3-region="us-east-1" is not`: {AccessKeyID: "id", SecretAccessKey: "secret", Endpoint: "https://s3.eu-central-1.amazonaws.com", Region: "us-east-1"},
		`s3-endpoint=""`:               {AccessKeyID: "id", SecretAccessKey: "secret"},
		`s3-endpoint="127.0.0.1:9000"`: {AccessKeyID: "id", SecretAccessKey: "secret", Endpoint: "127.0.0.1:9000"},
	} {
		_, err := objectstore.Open(t.Context(), "s3://bucket/prefix", options)
		require.ErrorContains(t, err, expectedMessage)
	}
	for _, location := range []string{"", "s3://", "gs://bucket"} {
		_, err := objectstore.Open(t.Context(), location, objectstore.S3Options{})
		require.ErrorContains(t, err, "neither a directory nor")
	}
}

func TestServerWithoutConditionalWritesIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if response.Header().Set("ETag", `"1"`); request.Method == http.MethodGet {
			objectstoretest.NewErrorHandler(http.StatusNotFound, "NoSuchKey")(response, request)
		}
	}))
	defer server.Close()
	store, err := objectstore.Open(t.Context(), "s3://bucket", objectstore.S3Options{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	require.ErrorContains(t, objectstore.RunAsOnlyWriter(store, func(objectstore.Store) error { return nil }), "the server ignores If-Match")
}
