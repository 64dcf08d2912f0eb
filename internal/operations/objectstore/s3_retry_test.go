package objectstore_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// runWithBucket runs test in virtual time, with a bucket whose file "tile" has the content "stored".
func runWithBucket(t *testing.T, name string, test func(*testing.T, *objectstoretest.Bucket, objectstore.Store)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			bucket := new(objectstoretest.Bucket)
			store := bucket.OpenStore(t)
			require.NoError(t, store.WriteFile("tile", []byte("stored")))
			requireContent(t, store, "tile", "stored")
			test(t, bucket, store)
		})
	})
}

func requireContent(t *testing.T, store objectstore.Store, path, expected string) {
	t.Helper()
	content, err := store.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestCallsOutlastTransientFaultsOfS3(t *testing.T) {
	const outage = 8 * time.Minute
	for name, test := range map[string]struct {
		duration time.Duration
		fault    http.HandlerFunc
	}{
		"404 of a proxy":         {outage, http.NotFound},
		"403 of a proxy":         {outage, func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) }},
		"empty 200 of a proxy":   {outage, func(http.ResponseWriter, *http.Request) {}},
		"stall":                  {outage, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }},
		"internal error":         {outage, objectstoretest.NewErrorHandler(http.StatusInternalServerError, "InternalError")},
		"throttling":             {outage, objectstoretest.NewErrorHandler(http.StatusServiceUnavailable, "SlowDown")},
		"throttling with 429":    {outage, objectstoretest.NewErrorHandler(http.StatusTooManyRequests, "TooManyRequests")},
		"throttling with 400":    {outage, objectstoretest.NewErrorHandler(http.StatusBadRequest, "KMS.ThrottlingException")},
		"users not yet loaded":   {10 * time.Second, objectstoretest.NewErrorHandler(http.StatusForbidden, "InvalidAccessKeyId")},
		"buckets not yet loaded": {10 * time.Second, objectstoretest.NewErrorHandler(http.StatusNotFound, "NoSuchBucket")},
		"maintenance page": {outage, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", `"page"`)
			response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = io.WriteString(response, "<html>maintenance</html>")
		}},
	} {
		runWithBucket(t, name, func(t *testing.T, bucket *objectstoretest.Bucket, store objectstore.Store) {
			checkCalls := func(store objectstore.Store, path string) {
				bucket.InjectFault(test.duration, test.fault)
				requireContent(t, store, "tile", "stored")
				bucket.InjectFault(test.duration, test.fault)
				require.NoError(t, store.RemoveAll("superseded"))
				require.NoError(t, store.WriteFile(path, []byte("written")))
				requireContent(t, store, path, "written")
			}
			checkCalls(store, "segment")
			bucket.InjectFault(test.duration, test.fault)
			require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
				checkCalls(locked, objectstore.ManifestPath)
				return nil
			}))
		})
	}
}

func TestSlowS3RequestGetsALongerTimeout(t *testing.T) {
	runWithBucket(t, "45 s", func(t *testing.T, bucket *objectstoretest.Bucket, store objectstore.Store) {
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			time.Sleep(45 * time.Second)
			bucket.ServeHTTP(response, request)
		})
		requireContent(t, store, "tile", "stored")
	})
}

func TestLastingFaultOfS3EndsACallWithoutLosingAFile(t *testing.T) {
	for name, test := range map[string]struct {
		fault       http.HandlerFunc
		isRejected  bool
		maxDuration time.Duration
	}{
		"expired token":  {objectstoretest.NewErrorHandler(http.StatusBadRequest, "ExpiredToken"), true, time.Second},
		"deleted user":   {objectstoretest.NewErrorHandler(http.StatusForbidden, "InvalidAccessKeyId"), true, time.Minute},
		"deleted bucket": {objectstoretest.NewErrorHandler(http.StatusNotFound, "NoSuchBucket"), true, time.Minute},
		"404 of a proxy": {http.NotFound, false, 11 * time.Minute},
	} {
		runWithBucket(t, name, func(t *testing.T, bucket *objectstoretest.Bucket, store objectstore.Store) {
			require.NoError(t, objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
				bucket.SetProxy(test.fault)
				startTime := time.Now()
				_, readErr := locked.ReadFile("tile")
				for _, err := range []error{readErr, locked.WriteFile("tile", nil)} {
					require.Error(t, err)
					require.Equal(t, test.isRejected, errors.Is(err, objectstore.ErrRejected), err)
					require.False(t, objectstore.IsLost(err), err)
				}
				require.Less(t, time.Since(startTime), 2*test.maxDuration)
				return nil
			}))
		})
	}
}

func TestWriterCountsAnObjectThatAlwaysFailsAsLost(t *testing.T) {
	for code, statusCode := range map[string]int{"InternalError": http.StatusInternalServerError, "InvalidObjectState": http.StatusForbidden} {
		runWithBucket(t, code, func(t *testing.T, bucket *objectstoretest.Bucket, store objectstore.Store) {
			bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, "/tile") {
					objectstoretest.NewErrorHandler(statusCode, code)(response, request)
				} else {
					bucket.ServeHTTP(response, request)
				}
			})
			startTime := time.Now()
			err := objectstore.RunAsOnlyWriter(store, func(locked objectstore.Store) error {
				_, err := locked.ReadFile("tile")
				return err
			})
			require.True(t, objectstore.IsLost(err), err)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.Less(t, time.Since(startTime), time.Minute)
		})
	}
}

func TestServerWhoseIfMatchAlwaysFailsIsRefused(t *testing.T) {
	runWithBucket(t, "412", func(t *testing.T, bucket *objectstoretest.Bucket, store objectstore.Store) {
		bucket.SetProxy(func(response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("If-Match") != "" {
				request.Header.Set("If-Match", "mismatch")
			}
			bucket.ServeHTTP(response, request)
		})
		// The second writer finds the lock that the first could not release.
		for range 2 {
			require.ErrorContains(t, store.CheckUnlocked(), "If-Match has the current ETag")
		}
	})
}
