//go:build cluster

package main

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestImportPostsNoRowOfAnotherFileAgain(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, dateOrder string, rows ...string) []string {
		path := writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))
		return []string{"import", clusterFlag, path, "--time-zone", timeZone, "--date-order", dateOrder}
	}
	deposit, salary, bonus, interest := ",EUR,,bank,shop,1,03/01/2019,", ",EUR,,bank,shop,20,04/01/2019,", ",EUR,,bank,shop,300,04/01/2019,", ",EUR,,bank,shop,4000,05/01/2019,"
	runKalden(t, buildArgs("Europe/Berlin", "dmy", deposit)...)
	requireKaldenFailure(t, "line 4: another file has imported this row", buildArgs("UTC", "dmy", deposit)...)
	requireKaldenFailure(t, "line 4: another file has imported this row", buildArgs("Europe/Berlin", "mdy", deposit)...)
	runKalden(t, buildArgs("Europe/Berlin", "dmy", salary)...)
	requireKaldenFailure(t, `line 5: account "shop" already has an entry at this time`, buildArgs("Europe/Berlin", "dmy", deposit, salary, interest)...)
	runKalden(t, buildArgs("Europe/Berlin", "dmy", salary, bonus, interest)...)
	requireKaldenFailure(t, `line 5: account "shop" already has a later entry`, buildArgs("Europe/Berlin", "dmy", deposit, salary, interest)...)
	requireKaldenFailure(t, "line 5: the file's transfers end here", buildArgs("Europe/Berlin", "dmy", salary, bonus)...)
	requireKaldenFailure(t, "is in the future", buildArgs("UTC", "dmy", ",EUR,,bank,shop,50000,"+time.Now().Add(30*time.Minute).Format(time.RFC3339)+",")...)
	require.Equal(t, "4321", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])

	rent, fee := ",EUR,,shop,bank,4000,06/01/2019,", ",EUR,,shop,bank,1,07/01/2019,Fee"
	runKalden(t, append(buildArgs("UTC", "dmy", rent), "--import-id=history")...)
	runKalden(t, buildArgs("UTC", "dmy", fee)...)
	requireKaldenFailure(t, "line 5: another file has imported this row", append(buildArgs("UTC", "dmy", rent, fee), "--import-id=history")...)
	runKalden(t, append(buildArgs("UTC", "dmy", rent, fee+"another"), "--import-id=history")...)
	requireKaldenFailure(t, "line 6: another file has imported this row", append(buildArgs("UTC", "dmy", rent, fee+"another", fee), "--import-id=history")...)
	requireKaldenFailure(t, "line 4: another file has imported this row", append(buildArgs("UTC", "dmy", fee), "--import-id=further-fees")...)
	for _, rows := range [][]string{{fee}, {fee, fee}} {
		runKalden(t, append(buildArgs("UTC", "dmy", rows...), "--import-id=further-fees", "--allow-equal-rows")...)
	}
	requireKaldenFailure(t, "line 6: another file has imported this row", append(buildArgs("UTC", "dmy", rent, fee+"another", fee), "--import-id=history")...)
	require.Equal(t, "317", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestContinuedImportChecksFundsAfterAnotherImportsDebit(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows ...string) []string {
		return []string{"import", clusterFlag, writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))}
	}
	deposit := ",EUR,,bank,shop,1000,2019-01-01T00:00:00Z,"
	runKalden(t, buildArgs(deposit)...)
	runKalden(t, buildArgs(",EUR,,shop,bank,950,2019-01-02T00:00:00Z,")...)
	requireKaldenFailure(t, `line 5: account "shop" would fall to balance=-1`, buildArgs(deposit, ",EUR,,shop,bank,51,2019-01-03T00:00:00Z,")...)
	runKalden(t, buildArgs(deposit, ",EUR,,shop,bank,50,2019-01-03T00:00:00Z,")...)
}

func TestImportRefusesAnOverflowOfAnExistingBalance(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows ...string) []string {
		path := writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nfund,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))
		return []string{"import", clusterFlag, "--allow-overdrawn", path}
	}
	runKalden(t, buildArgs(",EUR,,bank,shop,9223372036854775800,2019-01-01T00:00:00Z,")...)
	deposit, withdrawal := ",EUR,,fund,shop,7,2019-01-02T00:00:00Z,", ",EUR,,shop,fund,100,2019-01-04T00:00:00Z,"
	requireKaldenFailure(t, "written nothing:\nline 6: the balance of account \"shop\" would overflow", buildArgs(deposit, ",EUR,,fund,shop,1,2019-01-03T00:00:00Z,", withdrawal)...)
	requireKaldenFailure(t, "written nothing:\nline 5: the balance of account \"bank\" would overflow", buildArgs(",EUR,,bank,fund,9,2019-01-02T00:00:00Z,")...)
	runKalden(t, buildArgs(deposit)...)
	runKalden(t, buildArgs(deposit, withdrawal)...)
}

func TestImportRefusesAnotherTimeOfAnOpening(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(originalTime string) []string {
		return []string{"import", clusterFlag, writeTemporaryFile(t, importHeader+"bank,EUR,,,,,"+originalTime+",\nshop,EUR,,,,,"+originalTime+",\n")}
	}
	runKalden(t, "account", "open", clusterFlag, "bank", "--currency", "EUR")
	for _, originalTime := range []string{"2019-01-01T00:00:00Z", "2019-01-01T01:00:00+01:00", ""} {
		runKalden(t, buildArgs(originalTime)...)
	}
	requireKaldenFailure(t, "written nothing:\nline 3: account \"shop\" was opened with another original_time", buildArgs("2019-02-01T00:00:00Z")...)
}

func TestImportFindsACopyBehindItsOwnEntry(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows ...string) []string {
		return []string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))}
	}
	deposit, salary, bonus := ",EUR,,bank,shop,1,2019-03-01,", ",EUR,,bank,shop,20,2019-03-01,", ",EUR,,bank,shop,300,2019-03-01,"
	defaultID := runKaldenJSON(t, buildArgs(deposit)...)["import_id"].(string)
	runKalden(t, append(buildArgs(salary), "--import-id=salaries")...)
	runKalden(t, append(buildArgs(deposit, bonus), "--import-id="+defaultID)...)
	requireKaldenFailure(t, "line 6: another file has imported this row", buildArgs(deposit, bonus, salary)...)
	runKalden(t, buildArgs(deposit, bonus, bonus, deposit)...)
	require.Equal(t, "622", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportWithEqualRowsRefusesAChangedFirstRow(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(firstAmount string, flags ...string) []string {
		rows := "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n,EUR,,bank,shop," + firstAmount + ",2019-03-01,\n,EUR,,bank,shop,20,2019-03-01,"
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+rows)}, flags...)
	}
	idFlag := "--import-id=" + runKaldenJSON(t, buildArgs("1")...)["import_id"].(string)
	requireKaldenFailure(t, "--allow-equal-rows needs --import-id", buildArgs("2", "--allow-equal-rows")...)
	requireKaldenFailure(t, idFlag, buildArgs("1", "--allow-equal-rows")...)
	runKalden(t, buildArgs("1", "--allow-equal-rows", idFlag)...)
	requireKaldenFailure(t, "line 4: an earlier run has imported another transfer", buildArgs("2", "--allow-equal-rows", idFlag)...)
	require.Equal(t, "21", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportJoinsRowsOnlyWithItsFlag(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const firstDay, secondDay = "1,EUR,,bank,shop,500,2019-03-01,\n1,EUR,,shop,bank,20,2019-03-01,\n2,EUR,,bank,shop,3,2019-03-01,\n", "1,EUR,,bank,shop,4000,2019-03-02,\n"
	requireKaldenFailure(t, "written nothing:\nline 5: line 4 also has id=\"1\"", buildArgs(firstDay)...)
	// Releases that always joined rows gave the file this identity, on which the resumption of their imports depends.
	const idFlag = "--import-id=dbc4a50019bd49635274782bf94774c5"
	runKalden(t, buildArgs(firstDay, "--join-rows", idFlag)...)
	requireKaldenFailure(t, "to continue that import, set "+idFlag, buildArgs(firstDay, "--join-rows")...)
	requireKaldenFailure(t, "already has an entry at this time", buildArgs(firstDay+secondDay, "--allow-repeated-ids")...)
	requireKaldenFailure(t, `line 7: line 4 also has id="1"`, buildArgs(firstDay+secondDay, "--join-rows")...)
	require.EqualValues(t, 2, runKaldenJSON(t, buildArgs(firstDay+secondDay, "--join-rows", "--allow-repeated-ids", idFlag)...)["existing_transfer_count"])
	require.Equal(t, "4483", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportResumesAfterAnAccountWasClosed(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	const accounts = importHeader + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\nformer,EUR,,,,,2019-01-01T00:00:00Z,\n"
	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, accounts))
	runKalden(t, "account", "update", clusterFlag, "former", "--status=CLOSED")
	requireKaldenFailure(t, "status=CLOSED", "import", clusterFlag, writeTemporaryFile(t, accounts+",EUR,,bank,former,5,2019-03-01T00:00:00Z,"))
	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, accounts+",EUR,,bank,shop,5,2019-03-01T00:00:00Z,"))
	require.Equal(t, "5", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportRefusesAValueDateInYearZeroByLine(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	content := strings.Replace(importHeader, "reference", "value_date", 1) + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n,EUR,,bank,shop,5,2019-03-01T00:00:00Z,0000-01-01"
	requireKaldenFailure(t, "written nothing:\nline 4: value_date=\"0000-01-01\"", "import", clusterFlag, writeTemporaryFile(t, content))
}

func TestImportDoesNotSkipAnEqualFirstRowWithAnotherID(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone", timeZone, writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const fee, salary = ",EUR,,bank,shop,1,2019-03-01,Fee\n", "TX-3,EUR,,bank,shop,20,2019-03-01,\n"
	runKalden(t, buildArgs("Europe/Berlin", "TX-1"+fee)...)
	requireKaldenFailure(t, "already has an entry at this time", buildArgs("Europe/Berlin", "TX-2"+fee+salary)...)
	requireKaldenFailure(t, "another --time-zone or --date-order", buildArgs("UTC", "TX-1"+fee)...)
	require.EqualValues(t, 1, runKaldenJSON(t, buildArgs("Europe/Berlin", "tx-1"+fee)...)["existing_transfer_count"])
	runKalden(t, buildArgs("Europe/Berlin", "TX-2"+fee+salary, "--import-id=evening", "--allow-equal-rows")...)
	require.Equal(t, "22", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportRefusesAnotherFormatWithOtherIDs(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, dateOrder, date string, ids ...string) []string {
		rows := "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"
		for index, id := range ids {
			rows += id + ",EUR,,bank,shop,100," + date + ",Invoice " + strconv.Itoa(index) + "\n"
		}
		return []string{"import", clusterFlag, "--time-zone", timeZone, "--date-order", dateOrder, writeTemporaryFile(t, importHeader+rows)}
	}
	runKalden(t, buildArgs("Europe/Berlin", "dmy", "03/01/2019", "1", "2", "3", "4")...)
	for _, ids := range [][]string{{"101", "102", "103", "104"}, {"", "", "", ""}} {
		requireKaldenFailure(t, "line 4: another file has imported this row", buildArgs("UTC", "dmy", "03/01/2019", ids...)...)
	}
	runKalden(t, append(buildArgs("Europe/Berlin", "dmy", "04/01/2019", "5", "6", "7", "8"), "--import-id=second-day", "--allow-recurring-rows")...)
	requireKaldenFailure(t, "line 4: another file has imported this row", buildArgs("Europe/Berlin", "mdy", "03/01/2019", "101", "102")...)
	require.Equal(t, "800", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
	runKalden(t, append(buildArgs("Europe/Berlin", "mdy", "03/01/2019", "101"), "--import-id=march", "--allow-recurring-rows")...)
}

func TestImportWithAnIDContinuesOneWithoutOnlyByItsFlag(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const fee, salary = ",EUR,,bank,shop,1,2019-03-01,Fee\n", "TX-3,EUR,,bank,shop,20,2019-03-01,\n"
	// A row without an id has the identity that earlier releases gave it with any id.
	idFlag := "--import-id=" + runKaldenJSON(t, buildArgs(fee)...)["import_id"].(string)
	for _, rows := range []string{"TX-2" + fee, "TX-2" + fee + salary} {
		requireKaldenFailure(t, "to continue that import, set "+idFlag, buildArgs(rows)...)
	}
	runKalden(t, buildArgs("TX-1"+fee+salary, idFlag)...)
	require.Equal(t, "21", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
	runKalden(t, buildArgs("TX-2"+fee, "--import-id=evening", "--allow-equal-rows")...)
	require.Equal(t, "22", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportRefusesAnotherFormatWithOtherExternalIDs(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, rows string, flags ...string) []string {
		content := strings.Replace(importHeader, "reference", "external_id", 1) + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n" + rows
		return append([]string{"import", clusterFlag, "--time-zone", timeZone, writeTemporaryFile(t, content)}, flags...)
	}
	formatRows := func(id, externalID string) string {
		return id + ",EUR,,bank,shop,5,2019-03-01," + externalID + "\n" + id + ",EUR,,bank,shop,7,2019-03-01," + externalID + "\n"
	}
	runKalden(t, buildArgs("Europe/Berlin", formatRows("1", "export-1")+"2,EUR,,bank,shop,9,2019-03-01,E2E-2", "--join-rows")...)
	for _, id := range []string{"1", "101", ""} {
		requireKaldenFailure(t, "line 4: an earlier import starts with this transfer", buildArgs("UTC", formatRows(id, "export-2"), "--allow-repeated-ids")...)
	}
	runKalden(t, buildArgs("UTC", "3,EUR,,bank,shop,9,2019-03-01,E2E-3")...)
}
