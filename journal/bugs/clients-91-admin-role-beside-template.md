# clients-91: `load` needed the admin role for a field that no template matches

- **Found by** a model tester of the clients.
- **Cause.** Release 0.2.0 mapped no field in an index with templates. `load` now maps those that none matches, and stopped at a 403.
- **Fix.** In such an index it then warns, leaves the fields to dynamic mapping, and sends the whole values of a CSV column with fractions as `20.0`.
- **Test.** `LoadIdentityIT.anIndexWithTemplatesIsLoadedIfMappingsAreForbidden` and `load_needs_admin_role_beside_template.py`.
- **Cost.** For NDJSON, clients-59 applies to such a load, as in 0.2.0.
