# A reseed that follows an unfinished one can pass over the catalog

- **Found by:** a run that paused a reseed's node at several points.
- **How it showed:** The first reseed stalled as it resumed the lake. A second succeeded, and `status` then said that the catalog
  ships nothing until it is reseeded.
- **Cause:** Probably, the idle catalog had not yet heard that the lake was resumed, and so reported no rift.
- **Still open:** A fix would count the catalog as out of step while a group's loss is open, if the lake has taken nothing of the
  catalog's since it resumed. That has not been tested.
- **Data that it reached:** The catalog's records wait in its buffer until the next reseed.
