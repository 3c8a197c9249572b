# Leads and caveats that were followed

Each of these could have lost data, given a wrong answer or stopped progress. [Others are still open](open-leads.md).

## From independent tests of the fixes

| lead | verdict | evidence |
|---|---|---|
