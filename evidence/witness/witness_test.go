package witness_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	formatsnote "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/testing/testlog"
)

type cosigner struct {
	note.Signer
	key string
}

func newCosigner(t *testing.T, name string) cosigner {
	privateKey, key, err := note.GenerateKey(rand.Reader, name)
	if name == "ml-dsa" {
		privateKey, key, err = formatsnote.GenerateMLDSAKey(name)
	}
	require.NoError(t, err)
	signer, err := formatsnote.NewSignerForCosignatureV1(privateKey)
	require.NoError(t, err)
	return cosigner{signer, key}
}

func (c cosigner) getSignatureLine(t *testing.T, checkpoint []byte) string {
	text, _, _ := strings.Cut(string(checkpoint), "\n\n")
	signed, err := note.Sign(&note.Note{Text: text + "\n"}, c)
	require.NoError(t, err)
	return string(signed[len(text)+2:])
}

func TestPolicyDigestDependsOnlyOnKeysAndThresholds(t *testing.T) {
	keys := []any{newCosigner(t, "a").key, newCosigner(t, "b").key, newCosigner(t, "b").key}
	computeDigest := func(format string) []byte {
		policy, err := witness.ParsePolicy(fmt.Sprintf(format, keys...))
		require.NoError(t, err)
		return policy.ComputeDigest()
	}
	digest := computeDigest("witness a %[1]s\nwitness b %[2]s\ngroup g any a b\nquorum g")
	require.Equal(t, digest, computeDigest("# A comment\nwitness b %[2]s https://b.example\nwitness a %[1]s\ngroup h 1 b a\nquorum h"))
	require.NotEqual(t, digest, computeDigest("witness a %[1]s\nwitness b %[3]s\ngroup g any a b\nquorum g"))
	require.NotEqual(t, digest, computeDigest("witness a %[1]s\nwitness b %[2]s\ngroup g all a b\nquorum g"))
}

func TestQuorumOfNestedGroups(t *testing.T) {
	log := testlog.New()
	checkpoint, text, lines := log.SignCheckpoint(), "# A comment\r\nlog ignored\n\n", map[string]string{}
	log.FillTo(20)
	for _, name := range []string{"a", "b", "c", "ml-dsa"} {
		signer := newCosigner(t, name)
		text += fmt.Sprintf("\twitness %s %s\r\n", name, signer.key)
		lines[name], lines[name+"-other-tree"] = signer.getSignatureLine(t, checkpoint), signer.getSignatureLine(t, log.SignCheckpoint())
	}
	lines["unlisted-b"] = newCosigner(t, "b").getSignatureLine(t, checkpoint)
	policy, err := witness.ParsePolicy(text + "group auditors 2 a b c\ngroup both all auditors ml-dsa\nquorum both")
	require.NoError(t, err)
	for names, isQuorum := range map[string]bool{
		"a b ml-dsa": true, "ml-dsa c b a": true, "a b-other-tree c unlisted-b ml-dsa": true,
		"": false, "a b c": false, "a ml-dsa": false, "a a ml-dsa": false, "a unlisted-b ml-dsa": false, "a b-other-tree ml-dsa": false, "a b ml-dsa-other-tree": false,
	} {
		cosigned := slices.Clone(checkpoint)
		for name := range strings.FieldsSeq(names) {
			cosigned = append(cosigned, lines[name]...)
		}
		_, err = policy.CheckQuorum(cosigned)
		require.Equal(t, isQuorum, err == nil, "names=%q: %v", names, err)
		_, err = evidence.OpenCheckpoint(cosigned, log.GetRootKey())
		require.NoError(t, err)
	}
}

func TestInvalidPolicyIsRefused(t *testing.T) {
	key := newCosigner(t, "a").key
	typedKey, err := formatsnote.VKeyToCosignatureV1(key)
	require.NoError(t, err)
	for text, expectedMessage := range map[string]string{
		"":                          "no line defines the quorum",
		"quorum b":                  `line 2: quorum="b" is not defined`,
		"quorum a\nquorum none":     "follows another quorum",
		"group g 2 a a":             `member="a"`,
		"group g any b":             `member="b"`,
		"group g 0 a":               `threshold="0"`,
		"group g 2 a":               `threshold="2"`,
		"group g all":               "is not `witness",
		"group a any a":             `name="a"`,
		"group none any a":          `name="none"`,
		"witness b other" + key[1:]: `has the key of "a"`,
		"witness b " + typedKey:     `has the key of "a"`,
		"witness b b+00000000+AQ==": `key="b+00000000+AQ=="`,
		"witness b " + newCosigner(t, "b").key + " 127.0.0.1:1": `url="127.0.0.1:1"`,
	} {
		_, err := witness.ParsePolicy("witness a " + key + "\n" + text)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestResponsesToAddCheckpoint(t *testing.T) {
	checkpoint, signer := testlog.New().SignCheckpoint(), newCosigner(t, "a")
	ownLine, unlistedLine := signer.getSignatureLine(t, checkpoint), newCosigner(t, "a").getSignatureLine(t, checkpoint)
	for _, test := range []struct {
		statusCode            int
		body, expectedMessage string
	}{
		{http.StatusOK, unlistedLine + ownLine, ""},
		{http.StatusOK, unlistedLine, "no valid cosignature"},
		{http.StatusOK, "<html>", "no valid cosignature"},
		{http.StatusNotFound, "", "does not trust"},
		{http.StatusConflict, "7\n", "tree_size=7"},
		{http.StatusConflict, "0\n", "different history"},
		{http.StatusConflict, "busy", `status 409: "busy"`},
		{http.StatusTemporaryRedirect, "", "status 307"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Location", "/moved")
			response.WriteHeader(test.statusCode)
			_, _ = io.WriteString(response, test.body)
		}))
		policy, err := witness.ParsePolicy(fmt.Sprintf("witness a %s %s\nquorum a", signer.key, server.URL))
		require.NoError(t, err)
		line, err := policy.Witnesses[0].AddCheckpoint(t.Context(), checkpoint, 0, nil)
		if server.Close(); test.expectedMessage == "" {
			require.NoError(t, err)
			require.Equal(t, ownLine, string(line))
		} else {
			require.ErrorContains(t, err, test.expectedMessage)
		}
	}
}
